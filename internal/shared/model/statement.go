package model

// A file has only names, shapes and values. Whoever has the model itself knows more, and can state it.

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
)

// StatementKey is the entry of a file's metadata that has its [Statement].
const StatementKey = "sealedsum.statement"

// buffersKey is the entry that names only its buffers, as a JSON list.
const buffersKey = "sealedsum.buffers"

// Statement says what a model's tensors mean. Any part may be left out.
type Statement struct {
	// Roles, Ties and Start count only at founding.
	Roles map[string]Role `json:"roles,omitempty"`
	// Ties names, for each tied tensor, one other with which it shares its values. Unless it is nil, it has them all.
	Ties map[string]string `json:"ties,omitempty"`
	// Start is "independent" if banks need not start from the same weights.
	Start string `json:"start,omitempty"`

	// The rest is the context, which each update is compared with.

	// Labels has a list for each axis of a tensor, or nil for an axis that has none.
	Labels map[string][][]any `json:"labels,omitempty"`
	// Settings has the contents of files such as config.json, by their names.
	Settings map[string]map[string]any `json:"settings,omitempty"`
	// Frozen has digests of each frozen tensor, with spaces between them: first of its values as they are held, and
	// then of what they would be in other types.
	Frozen map[string]string `json:"frozen,omitempty"`
}

const independent = "independent"

// ParseStatement reads a statement's JSON.
func ParseStatement(text []byte) (s Statement, err error) {
	d := json.NewDecoder(bytes.NewReader(text))
	d.DisallowUnknownFields()
	if err := d.Decode(&s); err != nil {
		return s, fmt.Errorf("the model's statement cannot be read: %w", err)
	}
	if _, err := d.Token(); !errors.Is(err, io.EOF) {
		return s, errors.New("the model's statement has more text after its last brace")
	}
	for _, name := range slices.Sorted(maps.Keys(s.Roles)) {
		if !slices.Contains(allRoles, s.Roles[name]) {
			return s, fmt.Errorf("the statement gives %q the role %q: write one of %q", name, s.Roles[name], allRoles)
		}
	}
	if s.Start != "" && s.Start != independent {
		return s, fmt.Errorf("the statement's start is %q: write %q, or leave it out", s.Start, independent)
	}
	return s, nil
}

// Statement returns what the file's metadata states, with the settings that were found beside the file.
func (h *Header) Statement() (s Statement, err error) {
	if text, has := h.Metadata[StatementKey]; has {
		s, err = ParseStatement([]byte(text))
	}
	return s.with(Statement{Settings: h.Settings}), err
}

// with returns s with all that a later statement says.
func (s Statement) with(later Statement) Statement {
	s.Roles, s.Labels = merged(s.Roles, later.Roles), merged(s.Labels, later.Labels)
	s.Settings, s.Frozen = merged(s.Settings, later.Settings), merged(s.Frozen, later.Frozen)
	s.Start = cmp.Or(later.Start, s.Start)
	if later.Ties != nil {
		s.Ties = later.Ties
	}
	return s
}

func merged[V any](earlier, later map[string]V) map[string]V {
	both := map[string]V{}
	maps.Copy(both, earlier)
	maps.Copy(both, later)
	return both
}

// checkNames refuses a statement that somebody has typed, if it names a tensor that the file lacks.
func (s Statement) checkNames(entries map[string]entry) error {
	names := slices.Concat(slices.Collect(maps.Keys(s.Roles)), slices.Collect(maps.Keys(s.Labels)),
		slices.Collect(maps.Keys(s.Ties)), slices.Collect(maps.Values(s.Ties)))
	for _, name := range slices.Sorted(slices.Values(names)) {
		if _, has := entries[name]; !has {
			return fmt.Errorf("the statement names %q, and the model has no such tensor", name)
		}
	}
	return nil
}

// listedBuffers returns nil if the metadata has no such list.
func (h *Header) listedBuffers() (names []string, err error) {
	if text, has := h.Metadata[buffersKey]; has && json.Unmarshal([]byte(text), &names) != nil {
		return nil, fmt.Errorf("the metadata's %s must be a JSON list of tensors' names", buffersKey)
	}
	return names, nil
}

// AmbiguousError stops the founding of a model until somebody has stated the roles of some tensors.
type AmbiguousError struct {
	Tensors []string
	// Likely has the roles that they seem to have, if there are such.
	Likely map[string]Role
}

func (e *AmbiguousError) Error() string {
	if e.Likely != nil {
		return fmt.Sprintf("these look like running statistics or constants, but the file does not show that they are "+
			"not trained: %s. To keep them at each bank, give%s. To average one, name it with --share "+
			"(local and share in a cluster file or in Python)", Some(e.Tensors), e.localFlags())
	}
	return fmt.Sprintf("the file does not show whether these are trained, or are running statistics or constants: %s. "+
		"Give each its role: name it with --share to average it, or with --local to keep it at each bank "+
		"(share and local in a cluster file or in Python)", Some(e.Tensors))
}

// localFlags names the tensors by the last parts of their names, which repeat in every layer.
func (e *AmbiguousError) localFlags() string {
	flags := map[string]bool{}
	for _, name := range e.Tensors {
		if i := strings.LastIndexAny(name, "./"); i >= 0 && (isStatistic(name) || tableName.MatchString(name)) {
			name = "*" + name[i:]
		}
		flags[fmt.Sprintf(" --local '%s'", name)] = true
	}
	const most = 6
	if all := slices.Sorted(maps.Keys(flags)); len(all) > most {
		return strings.Join(all[:most], "") + " and so on"
	}
	return strings.Join(slices.Sorted(maps.Keys(flags)), "")
}

// Draft returns a statement in which only the roles remain to be written, or checked.
func (e *AmbiguousError) Draft() []byte {
	draft := Statement{Roles: map[string]Role{}}
	for _, name := range e.Tensors {
		draft.Roles[name] = cmp.Or(e.Likely[name], "trained, buffer, non_negative, constant or local?")
	}
	text, _ := json.MarshalIndent(draft, "", "  ") // Strings always encode.
	return append(text, '\n')
}
