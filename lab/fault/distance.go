package fault

import (
	"fmt"
	"net/netip"
	"os/exec"

	"github.com/sealedsum/sealedsum/internal/admin/dealer"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/lab/fault/wan"
	"github.com/sealedsum/sealedsum/lab/workload"
)

// Spread gives each node of the cluster to be a host of its own, in its site if there are any. The faults
// of the network then drop packets, where they would have held bytes in a relay. Call it before Shim.
func (r *Rig) Spread(network *wan.Network, nodes int, sites []string) (err error) {
	r.wan, r.hosts = network, map[string]*wan.Host{}
	for i := 0; i < nodes && err == nil; i++ {
		name, site := devcluster.NodeName(i), ""
		if sites != nil {
			site = sites[i]
		}
		r.hosts[name], err = network.Add(name, site)
	}
	return err
}

// DirectURL returns an address of a node that no path delays, and no fault cuts.
func (r *Rig) DirectURL(n devcluster.Node) string {
	if host := r.hosts[n.Name]; host != nil {
		return fmt.Sprintf("https://%s:%d", host.Direct, dealer.DefaultPort)
	}
	return "https://" + n.Listen
}

func (r *Rig) moveToHost(config *kit.NodeConfig) {
	host := r.hosts[config.Name]
	moved := dealer.NewNodeConfig(config.Name, host.Address.String(), "0.0.0.0", dealer.DefaultPort, kit.ExternalLedger{})
	config.Listen, config.URL, config.PeerURL, config.Ledger = moved.Listen, moved.URL, moved.PeerURL, moved.Ledger
	config.AdminListen = netip.AddrPortFrom(host.Direct, dealer.DefaultPort+1).String()
}

// start starts a node's process on its host, if it has one.
func (r *Rig) start(name string, cmd *exec.Cmd) error {
	if host := r.hosts[name]; host != nil {
		return wan.Enter(host.Namespace(), cmd.Start)
	}
	return cmd.Start()
}

// spoilNetwork cuts a node off, or slows its link.
func (r *Rig) spoilNetwork(f workload.Fault, name string) (heal func(), err error) {
	host := r.hosts[name]
	switch {
	case host == nil && f.Action == workload.SlowLink:
		return r.network.Slow(name, f.LinkMBs*workload.MB), nil
	case host == nil:
		return r.network.Cut(name, cuts[f.Action]), nil
	case f.Action == workload.SlowLink:
		return r.wan.Limit(host, f.LinkMBs*workload.MB), nil
	case f.Action == workload.Isolate:
		return r.wan.Cut(func(from, to *wan.Host) bool { return from == host || to == host }), nil
	case f.Action == workload.Partition:
		return r.wan.Cut(func(from, to *wan.Host) bool {
			return from == host && r.hosts[to.Name] == to || to == host && r.hosts[from.Name] == from
		}), nil
	}
	return nil, fmt.Errorf("a rig with hosts cannot do %s", f.Action)
}

func (r *Rig) cutPath(between workload.Pair) (heal func() error) {
	mend := r.wan.Cut(func(from, to *wan.Host) bool { return between.Joins(from.Place, to.Place) })
	return func() error { mend(); return nil }
}
