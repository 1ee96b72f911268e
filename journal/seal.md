# The seal
