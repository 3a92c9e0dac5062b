package recovery

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
)

// With no quorum, nothing can be committed that would stop an earlier process of a voter. So voters that have
// compared their logs start a new etcd cluster, whose id is the hash of all their runs. etcd drops the messages of
// any other cluster. The id is on no disk that is read again, so an old disk or a late message cannot bring one back.
//
// A voter says which cluster it is ready for, and starts only once it has then seen all the others ready for
// the same. Of two processes of one voter, at most one can see that. A member that still runs stops first, and
// that gives it a new run. So only earlier processes are left in the old cluster, and they are no majority.

// clusterOf returns the id of the cluster that the voters among these reports would start. It is never 0.
func clusterOf(voters []string, reports ...Report) uint64 {
	var runs []string
	for _, r := range reports {
		if slices.Contains(voters, r.Name) {
			runs = append(runs, r.Name+" "+r.Run)
		}
	}
	slices.Sort(runs)
	hash := sha256.Sum256(fmt.Appendf(nil, "%q", runs))
	return binary.BigEndian.Uint64(hash[:]) | 1
}

// notReady names a voter that is not ready for a cluster, or is empty.
func notReady(cluster uint64, voters []string, reports []Report) string {
	for _, r := range reports {
		if slices.Contains(voters, r.Name) && r.Cluster != cluster {
			return r.Name
		}
	}
	return ""
}

// MustLeave reports whether a member that has no leader must stop, given the reports of the others that it takes
// for voters. Either they have gone on in another cluster, or they are ready to and its own can have no majority.
//
// To stop is always safe, but the ledger then needs every voter. So a voter that is silent counts as a fellow if the
// new cluster cannot start without it either. A learner counts itself as a voter, since it may have been promoted.
func MustLeave(cluster uint64, others []Peer, reports []Report) bool {
	return slices.ContainsFunc(reports, func(r Report) bool {
		isFellow := map[string]bool{}
		for _, p := range r.Awaits {
			isFellow[p.Name] = true
		}
		for _, heard := range reports {
			isFellow[heard.Name] = heard.Cluster == cluster
		}
		fellows := 1
		for _, p := range others {
			if isFellow[p.Name] {
				fellows++
			}
		}
		isAwaited := r.Cluster != 0 && 2*fellows <= len(others)+1
		return r.Cluster != cluster && (r.Leader == r.Name || isAwaited)
	})
}
