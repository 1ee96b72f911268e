# Sorted runs of our own
