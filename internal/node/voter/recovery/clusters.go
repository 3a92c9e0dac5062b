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

// MustLeave reports whether a member that has no leader must stop, given the other voters' reports. Either they
// have gone on in another cluster, or they are ready to and its own has no majority. To stop is always safe.
func MustLeave(cluster uint64, voters int, others []Report) bool {
	fellows, isAwaited := 1, false
	for _, r := range others {
		switch {
		case r.Cluster == cluster:
			fellows++
		case r.Leader == r.Name:
			return true
		case r.Cluster != 0:
			isAwaited = true
		}
	}
	return isAwaited && 2*fellows <= voters
}
