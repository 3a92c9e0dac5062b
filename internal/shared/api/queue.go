package api

import (
	"context"
	"net/http"

	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
	"github.com/sealedsum/sealedsum/internal/shared/transport"
)

// Queue describes the banks that wait at a node to begin their uploads.
type Queue struct {
	Waiting int `json:"waiting"`
	// Places is how many uploads the node lets begin at a time.
	Places int `json:"places"`
	// Short is empty while the node is still finding out how many uploads it can take.
	Short Resource `json:"short,omitempty"`
	// IsBusy says that more uploads at once would only slow one another down at this node.
	IsBusy bool `json:"busy,omitempty"`
}

// Resource is something of which a node can be short.
type Resource string

// The resources. Link is the way to the other nodes, and to their disks. Ingress is the way from the banks.
const (
	Processor Resource = "processor"
	Disk      Resource = "disk"
	Link      Resource = "link"
	Memory    Resource = "memory"
	Ingress   Resource = "ingress"
)

// Resources lists them all.
var Resources = []Resource{Processor, Disk, Link, Memory, Ingress}

// The values of the parameter "queue", with which a bank asks for its mail before an upload.
const (
	QueueWait   = "wait"
	QueueIfNone = "none"
)

// MailInQueue is Mail for a bank that is about to upload. The node answers when it has room for that.
func (c *Conn) MailInQueue(
	ctx context.Context, after uint64, n round.Number, ticket string, heard func(Pulse),
) (*Mail, error) {
	r, m := transport.Request{Method: http.MethodGet, Path: mailPath(after, n) + "&pulse=1&queue=" + QueueWait}, new(Mail)
	r.Header = http.Header{HeaderTicket: {ticket}}
	return m, c.doInQueue(ctx, r, heard, m)
}

// MailIfNoQueue is Mail that a node refuses as Overloaded if banks wait there, even before the handshake.
// It sends no pings, since its caller asks several nodes.
func (c *Conn) MailIfNoQueue(ctx context.Context, after uint64, n round.Number) (*Mail, error) {
	r, m := transport.Request{Method: http.MethodGet, Path: mailPath(after, n) + "&queue=" + QueueIfNone}, new(Mail)
	r.Quiet = timing.Handshake
	return m, c.Do(transport.As(ctx, transport.Passerby), r, readJSON(m))
}

// doInQueue makes a call that a node may hold. Its pulses take the place of pings, and
// the start of the answer counts as a last one, since the rest may need a slow link.
func (c *Conn) doInQueue(ctx context.Context, r transport.Request, heard func(Pulse), answer any) error {
	r.Quiet, r.Interim = transport.NewcomerWait+MaxWait, func(h http.Header) { heard(parsePulse(h)) }
	return c.Do(ctx, r, func(resp *http.Response) error {
		heard(Pulse{Next: answerTime(resp.ContentLength)})
		return readJSON(answer)(resp)
	})
}

// Inflow is how many bytes of a round's pieces a node has received from each bank that has sent it some lately.
type Inflow struct {
	Round round.Number         `json:"round"`
	Bytes map[round.Bank]int64 `json:"bytes"`
}

// Inflow asks another node for that.
func (c *Conn) Inflow(ctx context.Context) (*Inflow, error) {
	return getLarge[Inflow](ctx, c, "/v1/peer/inflow")
}
