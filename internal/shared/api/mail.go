package api

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/mail"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// LettersPerPage keeps the letters of one call within one transaction of the ledger.
const LettersPerPage = 50

// MostRetired bounds the list of that name in a [Mail].
const MostRetired = 8

// Mail is what a node has for its caller.
type Mail struct {
	// Bundle has the caller's letter, unless the caller has that edition already.
	Bundle *mail.Bundle `json:"bundle,omitempty"`
	// Key is the key in the banks' kits that the round asked about has, or from which its key is derived.
	// It is 0 if that key has been replaced, and no upload may use it any more.
	Key round.KeyID `json:"key"`
	// Witnesses is how many nodes must name that key, by this node's word.
	Witnesses int `json:"witnesses,omitempty"`
	// Partner, if set, must be the other of two.
	Partner round.NodeName `json:"partner,omitempty"`
	// Head is the revision of the ledger's head, as the node has just read it.
	Head int64 `json:"head,omitempty"`
	// Retired has those of the last few rounds for which the node is sure that it needs the bank's update no more.
	Retired []round.Number `json:"retired,omitempty"`
	// Info is what Begin would say of a small round that is open to the bank. It comes with a ticket, or
	// in answer to MailAtOnce.
	Info *RoundInfo `json:"info,omitempty"`
	// Others names all the other nodes, if the answer is from this one's view.
	Others []round.NodeName `json:"others,omitempty"`
	// Ticket lets a bank that has stood in the queue begin its upload. A node that takes none of
	// the bank's pieces gives none, and names some that do as Replicas.
	Ticket   string           `json:"ticket,omitempty"`
	Replicas []round.NodeName `json:"replicas,omitempty"`
}

// Certificate says when a member's certificate expires.
type Certificate struct {
	Role string `json:"role"`
	Name string `json:"name"`
	// Seen is the end of the newest certificate with which the member has asked for its mail.
	Seen time.Time `json:"seen,omitzero"`
	// Issued is the end of the certificate in the newest letter that was published for it,
	// unless Seen is of a newer one. The letter is waiting if the two differ.
	Issued time.Time `json:"issued,omitzero"`
	// DER has a certificate for each serial number that the member has had, unless it is a bank.
	DER [][]byte `json:"der,omitempty"`
	// Serials are the serial numbers with which a bank has called.
	Serials []string `json:"serials,omitempty"`
	// Program is the one with which the member last asked for its mail, or was refused for its protocol.
	Program
}

// Mail asks for the caller's letter if that is newer than an edition, and for the key of round n.
func (c *Conn) Mail(ctx context.Context, after uint64, n round.Number) (*Mail, error) {
	return callFor[Mail](ctx, c, http.MethodGet, mailPath(after, n), nil)
}

// MailAtOnce is Mail for a bank that asks all the nodes before an upload. A node at which banks wait refuses it
// as Overloaded. An answer from the node's view needs no read of the ledger, and may be a little old.
func (c *Conn) MailAtOnce(ctx context.Context, after uint64, n round.Number, fromView bool) (*Mail, error) {
	path := mailPath(after, n) + "&queue=" + QueueIfNone + "&info=1"
	if fromView {
		path += "&view=1"
	}
	return callFor[Mail](ctx, c, http.MethodGet, path, nil)
}

func mailPath(after uint64, n round.Number) string {
	return fmt.Sprintf("/v1/mail?after=%d&round=%d", after, n)
}

// PostMail has the node store a page of letters in the ledger.
func (c *Conn) PostMail(ctx context.Context, page *mail.Bundle) error {
	return c.Call(ctx, http.MethodPost, "/v1/mail", page, nil)
}

// CheckMail is PostMail that stores nothing.
func (c *Conn) CheckMail(ctx context.Context, page *mail.Bundle) error {
	return c.Call(ctx, http.MethodPost, "/v1/mail?check=1", page, nil)
}

// Certificates asks when the members' certificates expire.
func (c *Conn) Certificates(ctx context.Context) ([]Certificate, error) {
	list, err := getLarge[[]Certificate](ctx, c, "/v1/certificates")
	return *list, err
}
