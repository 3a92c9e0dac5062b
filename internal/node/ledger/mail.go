package ledger

import (
	"context"

	"github.com/sealedsum/sealedsum/internal/shared/refusal"
)

// mailPrefix starts the keys of package postbox. No view follows them, since they are
// large and each is wanted only by one member, about once a year.
const mailPrefix = keyPrefix + "mail/"

// ReadMail returns the records whose names start with prefix.
func (l *Ledger) ReadMail(ctx context.Context, prefix string) ([]Entry, error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	entries, err := l.kv.List(ctx, mailPrefix+prefix)
	if err != nil {
		return nil, refusal.New(refusal.Unavailable, "the ledger cannot be read (%v); try again", err)
	}
	for i := range entries {
		entries[i].Key = entries[i].Key[len(mailPrefix):]
	}
	return entries, nil
}

// WriteMail puts records, if every guard holds.
func (l *Ledger) WriteMail(ctx context.Context, guards []Guard, ops []Op) error {
	for i := range guards {
		guards[i].Key = mailPrefix + guards[i].Key
	}
	for i := range ops {
		ops[i].Key = mailPrefix + ops[i].Key
	}
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	done, err := l.kv.Txn(ctx, guards, ops)
	switch {
	case err != nil:
		return refusal.New(refusal.Unavailable, "the ledger cannot be written (%v); try again", err)
	case !done:
		return refusal.New(refusal.Unavailable, "somebody else is publishing too; try again")
	}
	return nil
}
