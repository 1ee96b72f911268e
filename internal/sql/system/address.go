package system

import (
	"net/netip"

	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/plan"
	"tidewater/internal/sql/types"
)

// addressFunctions tell where the client is. Only its own node knows, so they are Local.
func addressFunctions() []plan.Native {
	define := func(name string, result types.Type, part func(netip.AddrPort) types.Value) plan.Native {
		n := scalar(name, result, func(f *exec.Frame) types.Value {
			if address := f.Env.ClientAddress(); address.IsValid() {
				return part(address)
			}
			return types.Null
		})
		n.Local, n.OfFormat11 = true, true
		return n
	}
	return []plan.Native{
		define("inet_client_addr", types.Inet, hostOf),
		define("inet_client_port", types.Int4, func(a netip.AddrPort) types.Value { return types.NewInt(int64(a.Port())) }),
	}
}

func hostOf(address netip.AddrPort) types.Value {
	host := address.Addr().Unmap().WithZone("")
	return types.NewInet(netip.PrefixFrom(host, host.BitLen()))
}
