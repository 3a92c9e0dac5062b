package kit

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"

	"github.com/sealedsum/sealedsum/internal/shared/durable"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/plan"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/textfile"
)

// ChoicesFile has what a kit's owner has chosen for itself. Nothing that others send ever replaces it.
const ChoicesFile = "choices.json"

// Choices go before the fields of [Federation] that have the same names.
type Choices struct {
	Terms *Terms `json:"terms,omitempty"`
	// WholeDownloads cannot be false for a bank whose federation.json has it as true.
	WholeDownloads *bool                    `json:"whole_downloads,omitempty"`
	Accepted       map[string][]plan.Limits `json:"accepted_plans,omitempty"`
	AcceptedKeys   []round.KeyID            `json:"accepted_keys,omitempty"`
	AcceptedShares map[string][]string      `json:"accepted_shares,omitempty"`
	AcceptedRoles  map[string]model.Roles   `json:"accepted_roles,omitempty"`
}

func (c Choices) applyTo(f Federation) Federation {
	f.Terms = *cmp.Or(c.Terms, &f.Terms)
	if f.WholeDownloads == nil || !*f.WholeDownloads {
		f.WholeDownloads = cmp.Or(c.WholeDownloads, f.WholeDownloads)
	}
	if c.Accepted != nil {
		f.Accepted = c.Accepted
	}
	f.AcceptedShares, f.AcceptedRoles = c.AcceptedShares, c.AcceptedRoles
	if c.AcceptedKeys != nil {
		f.AcceptedKeys = c.AcceptedKeys
	}
	return f
}

// readChoices refuses a file that it cannot read in full, since the dealt terms may be weaker.
func readChoices(dir string) (c Choices, err error) {
	path := filepath.Join(dir, ChoicesFile)
	text, err := textfile.Read(path)
	if errors.Is(err, fs.ErrNotExist) {
		return c, nil
	} else if err != nil {
		return c, err
	}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&c); err != nil {
		return c, fmt.Errorf("%s is damaged (%w): mend it, or delete it and make your choices again", path, err)
	}
	return c, nil
}

// Choose changes the choices of the kit in dir. Any that an older program left in federation.json are taken along.
func Choose(dir string, change func(*Choices)) error {
	f, err := ReadFederation(dir)
	if err != nil {
		return err
	}
	c := Choices{
		&f.Terms, f.WholeDownloads, map[string][]plan.Limits{}, f.AcceptedKeys, map[string][]string{},
		map[string]model.Roles{},
	}
	maps.Copy(c.AcceptedRoles, f.AcceptedRoles)
	maps.Copy(c.AcceptedShares, f.AcceptedShares)
	maps.Copy(c.Accepted, f.Accepted)
	change(&c)
	text, err := json.MarshalIndent(c, "", "  ")
	if err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(dir, ChoicesFile), append(text, '\n'), 0o644)
}
