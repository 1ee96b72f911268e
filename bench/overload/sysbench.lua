-- sysbench's own oltp_read_write, with two changes. A 53000 fails the transaction and not the run. And only a part of the
-- events that sysbench's --rate makes are sent, except during a surge. It prints a line for each transaction.

require("oltp_read_write")
local ffi = require("ffi")
ffi.cdef("typedef struct { long seconds, nanoseconds; } moment; int clock_gettime(int, moment *);")

sysbench.cmdline.options.surge_from = {"Unix time at which the surge begins", 0}
sysbench.cmdline.options.surge_until = {"Unix time at which it ends", 0}
sysbench.cmdline.options.calm_share = {"share of the events that are sent at other times", 1}

local function now()
   local t = ffi.new("moment")
   ffi.C.clock_gettime(0, t)
   return tonumber(t.seconds) + tonumber(t.nanoseconds) / 1e9
end

local transaction = event
local began

function event()
   if not began then
      local t = now()
      if (t < sysbench.opt.surge_from or t >= sysbench.opt.surge_until) and sysbench.rand.uniform_double() >= sysbench.opt.calm_share then
         return
      end
      began = t
   end
   local committed, failure = pcall(transaction)
   if not committed then
      local state = type(failure) == "table" and failure.sql_state or tostring(failure):match("state = '(%w+)'")
      if state ~= "53000" then
         error(failure, 0) -- After a 40001, sysbench calls event again.
      end
      con:query("ROLLBACK")
   end
   io.stdout:write(string.format("%s %.3f %.3f\n", committed and "committed" or "refused", now() - sysbench.opt.surge_from, now() - began))
   io.stdout:flush()
   began = nil
end
