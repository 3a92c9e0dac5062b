package status

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

const (
	// expiryMemory is how long a certificate is reported after its last use here. Its
	// owner may have renewed it and called only other nodes since.
	expiryMemory = 24 * time.Hour
	maxNamed     = 20
)

// expiries remembers the banks and operators whose certificates end soon. A node sees
// a certificate only when its owner calls.
type expiries struct {
	mu   sync.Mutex
	seen map[string]sighting // by owner
}

type sighting struct{ at, expires time.Time }

// SawCertificate notes the end of the certificate with which a bank or an operator called.
func (s *Service) SawCertificate(owner identity.Identity, expires time.Time) {
	e, name := &s.expiries, owner.String()
	e.mu.Lock()
	_, known := e.seen[name]
	soon := time.Until(expires) < identity.RenewWithin
	if soon {
		e.seen[name] = sighting{time.Now(), expires}
	} else {
		delete(e.seen, name)
	}
	e.mu.Unlock()
	if soon && !known {
		s.Log.Warn("a certificate expires soon", "owner", name, "expires", expires)
	}
}

// list returns the certificates that end first.
func (e *expiries) list() (list []api.Expiry) {
	e.mu.Lock()
	defer e.mu.Unlock()
	maps.DeleteFunc(e.seen, func(_ string, s sighting) bool { return time.Since(s.at) > expiryMemory })
	for owner, s := range e.seen {
		list = append(list, api.Expiry{Owner: owner, At: s.expires})
	}
	slices.SortFunc(list, func(a, b api.Expiry) int { return cmp.Or(a.At.Compare(b.At), cmp.Compare(a.Owner, b.Owner)) })
	return list[:min(len(list), maxNamed+1)]
}

// warnings says what an operator should attend to, although no round is held up by it yet.
func warnings(nodes []api.NodeStatus) (sentences []string) {
	var slow, throttled, expiring, incompatible, versions, shortages []string
	waiting := 0
	for _, node := range nodes {
		if node.Slow {
			slow = append(slow, string(node.Name))
		}
		if node.Health == nil {
			continue
		}
		sentences = append(sentences, damagedNotes(node.Name, node.Health)...)
		versions, incompatible = append(versions, node.Health.Version), append(incompatible, node.Health.Incompatible...)
		if q := node.Health.Queue; q != nil && q.Short != "" {
			waiting, shortages = waiting+q.Waiting, append(shortages, fmt.Sprintf("%s (%s)", node.Name, q.Short))
		}
		for _, bank := range node.Health.Throttled {
			throttled = append(throttled, string(bank))
		}
		for _, e := range node.Health.Expiring {
			expiring = append(expiring, fmt.Sprintf("%s (%s)", e.Owner, e.At.Format(time.DateOnly)))
		}
	}
	if slow != nil {
		sentences = append(sentences, "Much slower than the other nodes, so rounds avoid them: "+someOf(slow)+".")
	}
	if shortages != nil {
		sentences = append(sentences, fmt.Sprintf(
			"At least %d uploads wait to begin, because nodes are short of something: %s.", waiting, someOf(shortages)))
	}
	if throttled != nil {
		sentences = append(sentences, "Slowed down for asking far more than a round needs: "+someOf(throttled)+".")
	}
	if expiring != nil {
		sentences = append(sentences, "Certificates that expire soon: "+someOf(expiring)+".")
	}
	if incompatible != nil {
		sentences = append(sentences, "Lately refused for their version: "+someOf(incompatible)+".")
	}
	if len(versions) > 0 && slices.Min(versions) != slices.Max(versions) {
		sentences = append(sentences,
			"The nodes run different versions: "+someOf(versions)+". Finish the upgrade before starting another.")
	}
	return sentences
}

func damagedNotes(node round.NodeName, h *api.Health) (sentences []string) {
	if len(h.NotesInDoubt) > 0 {
		sentences = append(sentences, fmt.Sprintf("%s has damaged notes (%s), and confirms and signs nothing "+
			"until two other nodes answer it.", node, someOf(slices.Clone(h.NotesInDoubt))))
	}
	if len(h.NotesRecovered) > 0 {
		sentences = append(sentences, fmt.Sprintf("%s has recovered from damaged notes (%s): check its disk.",
			node, someOf(slices.Clone(h.NotesRecovered))))
	}
	return sentences
}

func someOf(names []string) string {
	slices.Sort(names)
	names = slices.Compact(names)
	if len(names) > maxNamed {
		return strings.Join(names[:maxNamed], ", ") + " and more"
	}
	return strings.Join(names, ", ")
}

// count writes a number with a noun in the singular or the plural.
func count(n int, noun string) string {
	if n != 1 {
		noun += "s"
	}
	return fmt.Sprint(n, " ", noun)
}
