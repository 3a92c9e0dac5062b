package voter

import (
	"context"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/peers"
	"github.com/sealedsum/sealedsum/internal/node/voter/recovery"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

const (
	// logPatience is how long a log may stay behind before its node calls itself unfit. A silent voter is
	// marked down sooner. This is for one that passes its probes and misses the ledger.
	logPatience = 20 * time.Second
	// logPoll is the first pause between looks at a log that is behind.
	logPoll = 2 * time.Millisecond
)

// AwaitLogs reports whether this node may sign for what the ledger wrote at a revision. It gives up when ctx ends.
// That keeps a receipt from its bank until three logs have it, since three voters commit with two.
//
// Three replicas must sign for an update. Each answers for its own log, or else for three others.
// journal/third-log.md has the reasons.
func (v *Voter) AwaitLogs(ctx context.Context, revision int64) bool {
	return len(v.Status().Voters) >= recovery.ManyVoters || v.thirdLog.await(ctx, revision)
}

// LogProblem says why this node is unfit, if it has long been unable to sign for want of a log. It is then marked down
// like a dead one. Only that lets the other two give receipts from two logs, and the status then says so.
func (v *Voter) LogProblem() string {
	if !v.thirdLog.isStuck.Load() || len(v.Status().Voters) >= recovery.ManyVoters {
		return ""
	}
	return "its log does not follow the ledger, nor can it reach three that do; check the ledger's ports and its disk"
}

func (v *Voter) logsHave(ctx context.Context, revision int64) bool {
	ctx, cancel := context.WithTimeout(ctx, timing.ProbeTimeout)
	defer cancel()
	if v.running().countLogs(ctx, revision) > 0 {
		return true
	}
	known, _ := v.known.membership()
	others := slices.DeleteFunc(known.Members.Peers(), func(p Peer) bool { return p.Name == v.cfg.Self.Name })
	if len(others) < recovery.LogsPerReceipt {
		return false
	}
	ctx, cancel = context.WithTimeout(ctx, 2*timing.RoundTrip)
	defer cancel()
	ask := func(ctx context.Context, p Peer) (logs int, err error) {
		url := fmt.Sprint(p.PeerURL, logsPath, "?revision=", revision)
		err = v.getFrom(ctx, p.Name, url, func(_ *x509.Certificate, body io.Reader) error {
			return json.NewDecoder(io.LimitReader(body, 16)).Decode(&logs)
		})
		return logs, err
	}
	logs := 0
	for answer := range peers.All(ctx, others, ask) {
		if answer.Err == nil {
			logs += answer.Value
		}
		if logs >= recovery.LogsPerReceipt {
			return true
		}
	}
	return false
}

func (v *Voter) serveLogs(w http.ResponseWriter, req *http.Request) error {
	revision, err := strconv.ParseInt(req.URL.Query().Get("revision"), 10, 64)
	if err != nil {
		return err
	}
	return json.NewEncoder(w).Encode(v.running().countLogs(req.Context(), revision))
}

// countLogs returns how many disks this member knows to have a revision: none, its own, or the three that have
// committed it. s may be nil.
//
// etcd applies a committed entry while it is still writing it, so the member waits for that write. On a slow disk it
// is always writing some entry, which is why it fixes the one that it waits for.
func (s *server) countLogs(ctx context.Context, revision int64) int {
	if s == nil || !s.serving.Load() || s.etcd.KV().Rev() < revision {
		return 0
	}
	applied := s.db.Applied()
	if (recovery.Log{}).Summarize(s.db.Membership(applied)).FewestToCommit() >= recovery.LogsPerReceipt {
		return recovery.LogsPerReceipt
	}
	for !s.db.HasLogged(applied) {
		if !clock.Sleep(ctx, logPoll) {
			return 0
		}
	}
	return 1
}

// thirdLog waits for a log. It is stuck once that has lacked one and the same revision for all of logPatience.
type thirdLog struct {
	life context.Context
	has  func(ctx context.Context, revision int64) bool
	log  *slog.Logger

	isWatched, isStuck atomic.Bool
}

func (t *thirdLog) await(ctx context.Context, revision int64) bool {
	for pause := logPoll; !t.has(ctx, revision); pause = min(2*pause, timing.Retry) {
		if t.isWatched.CompareAndSwap(false, true) {
			go t.watch(revision)
		}
		if !clock.Sleep(ctx, pause) {
			return false
		}
	}
	return true
}

// watch goes on when nobody waits, since no receipt waits for a node that is marked down.
func (t *thirdLog) watch(revision int64) {
	defer t.isWatched.Store(false)
	defer t.isStuck.Store(false)
	for began := time.Now(); clock.Sleep(t.life, timing.Retry) && !t.has(t.life, revision); {
		if time.Since(began) > logPatience && !t.isStuck.Swap(true) {
			t.log.Warn("a voter does not follow the ledger, or cannot be reached from here; " +
				"this node confirms no receipt meanwhile, so mend the ledger's ports")
		}
	}
}
