package voter

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"

	"github.com/sealedsum/sealedsum/internal/node/voter/etcdfiles"
	"github.com/sealedsum/sealedsum/internal/node/voter/recovery"
)

// These keys in the query for a report have the node note an override first. See recovery.Announcements.
const (
	overriderKey = "overrider"
	termKey      = "term"
)

// announce returns the reports of the voters that have noted this node's override.
func (v *Voter) announce(ctx context.Context, a recovery.Action) ([]recovery.Report, error) {
	if a.WithOwnNote {
		if err := v.noteAnnouncement(v.cfg.Self.Name, a.Term); err != nil {
			return nil, err
		}
	}
	query := url.Values{overriderKey: {v.cfg.Self.Name}, termKey: {fmt.Sprint(a.Term)}}
	return v.survey(ctx, a.Peers, withLog+"&"+query.Encode(), a.Duration), nil
}

// takeAnnouncement notes the caller's override, and adds it to this node's report.
func (v *Voter) takeAnnouncement(req *http.Request, r *recovery.Report) error {
	name := req.URL.Query().Get(overriderKey)
	term, err := strconv.ParseUint(req.URL.Query().Get(termKey), 10, 64)
	switch {
	case err != nil:
		return err
	case r.Log == nil:
		return errors.New("it has a leader")
	case name == v.cfg.Self.Name || v.cfg.Revocations != nil && nameOf(req.TLS.PeerCertificates[0]) != name:
		return errors.New("a node announces only its own override")
	}
	check := v.checkPeer // A report alone is also given to a node that may be revoked.
	if !slices.ContainsFunc(v.knownNodes(), func(p Peer) bool { return p.Name == name }) {
		// That node may act only once this one runs without the override, and so without the operator's word
		// on who is gone. A note can only make nodes wait, so it is enough that no revocation is known.
		check = v.revocation.checkPeer
	}
	if err := check(*req.TLS); err != nil {
		return err
	}
	r.Announcements = r.Announcements.With(name, term)
	return v.noteAnnouncement(name, term)
}

func (v *Voter) noteAnnouncement(name string, term uint64) error {
	return v.changeAnnouncements(func(as recovery.Announcements) recovery.Announcements { return as.With(name, term) })
}

// dropAnnouncements is for a node that has found a leader. One with no log may never vote, and so drop them.
func (v *Voter) dropAnnouncements() {
	if r := v.idleReport(); len(r.Announcements) > 0 && r.Log != nil && !r.MayHoldWrites() {
		// If this fails, it is tried again at the leader's next answer.
		_ = v.changeAnnouncements(func(recovery.Announcements) recovery.Announcements { return nil })
	}
}

// changeAnnouncements has the change on the disk before any report shows it.
func (v *Voter) changeAnnouncements(change func(recovery.Announcements) recovery.Announcements) (err error) {
	v.announcing.Lock()
	defer v.announcing.Unlock()
	next := change(v.announcements)
	if len(next) == 0 {
		_, err = v.folder.RemoveNote(announcedNote)
	} else if !maps.Equal(next, v.announcements) {
		err = v.folder.WriteNote(announcedNote, next)
	}
	if err == nil {
		v.update(func() { v.announcements = next })
	}
	return err
}

// recallAnnouncements takes a damaged note for a damaged log, since no other node may know what it said.
func (v *Voter) recallAnnouncements() error {
	err := v.folder.ReadNote(announcedNote, &v.announcements)
	if errors.Is(err, etcdfiles.ErrDamaged) {
		v.log.Warn("this node may have missed an override, and its note of that is damaged", "error", err)
		v.keepDamaged(announcedNote)
		v.damaged, err = true, nil
	}
	return err
}
