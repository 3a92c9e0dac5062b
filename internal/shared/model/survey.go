package model

import (
	"bufio"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"path"
	"slices"
	"strings"
)

// Choice overrules what a survey would propose. Each pattern names tensors or modules, with the shell's wildcards.
type Choice struct {
	// Local tensors stay at the bank, even if Share names them too.
	Local, Share []string
	// Statement adds to any that the file has. A pattern overrules both.
	Statement Statement
	// Pinned is the digest of the initial weights, if the founder pins one. The file need not have those.
	Pinned [sha256.Size]byte
	// Present is the layout that the model has had so far. Its tensors keep their roles, unless a pattern names them.
	Present Layout
	// HasBound says that nothing depends on [Survey.Largest] or [Survey.HasZeros]. A survey of an open model then
	// reads only the start of each tensor, unless that looks like a mask or may be tied to another.
	HasBound bool
}

// Survey is what a model's file says of the federation that it needs.
type Survey struct {
	Layout Layout
	// Largest is the largest magnitude of any averaged value, and LargestIn the tensor that has it.
	Largest   float64
	LargestIn string
	// HasZeros says that some averaged value is exactly zero.
	HasZeros bool

	local map[string][]string // the names of each kind
	// guesses has the tensors that only look as if they were not trained.
	guesses map[string]Role
}

// NewSurvey goes once through a safetensors file, a piece at a time. A header alone is taken for a file of zeros.
func NewSurvey(file io.Reader, choice Choice) (*Survey, error) {
	r := bufio.NewReader(file)
	h, err := ReadHeader(r)
	if err != nil {
		return nil, err
	}
	_, err = r.Peek(1)
	choice.HasBound = false
	if choice.isPinned() { // A pipe cannot be read again, to see whether it has those weights.
		choice.Statement.Start = independent
	}
	return h.survey(choice, !errors.Is(err, io.EOF), func(entry) io.Reader { return r })
}

// Survey is NewSurvey for an open model.
func (t *Template) Survey(choice Choice) (*Survey, error) {
	hasValues := slices.ContainsFunc(t.files, func(f templateFile) bool { return f.reaches(1) })
	if err := t.checkLengths(); err != nil && hasValues {
		return nil, err
	}
	s, err := t.survey(choice, hasValues, func(e entry) io.Reader { return t.bytesOf(e) })
	if err == nil && choice.isPinned() && !t.hasDigest(s.Layout, choice.Pinned) {
		s.Layout.forgetStarts()
	}
	return s, err
}

func (c Choice) isPinned() bool { return c.Pinned != [sha256.Size]byte{} }

func (t *Template) hasDigest(l Layout, wanted [sha256.Size]byte) bool {
	weights, err := t.Values(l)
	if err != nil {
		return false
	}
	digest, err := l.InitialDigest(weights)
	return err == nil && digest == wanted
}

func (h *Header) survey(choice Choice, hasValues bool, bytesOf func(entry) io.Reader) (*Survey, error) {
	entries := h.byName()
	stated, err := h.Statement()
	if err := cmp.Or(err, choice.Statement.checkNames(entries)); err != nil {
		return nil, err
	}
	choice.Statement = stated.with(choice.Statement)
	isLocal, err := choice.decide(entries)
	if err != nil {
		return nil, err
	}
	looks := choice.newLooks(entries)
	if hasValues {
		if err := h.lookAt(looks, bytesOf, choice); err != nil {
			return nil, err
		}
	}
	s, err := propose(entries, looks, isLocal)
	if err == nil && len(s.Layout.Shared()) == 0 {
		// Such a file is no network, and its statistics are just what the banks want to average.
		for name, e := range entries {
			if _, isDecided := isLocal[name]; !isDecided && isAveraged(e.Dtype) {
				isLocal[name] = false
			}
		}
		s, err = propose(entries, looks, isLocal)
	}
	if err != nil {
		return nil, err
	}
	if others := s.local[integers]; len(s.Layout.Shared()) == 0 && len(others) > 0 {
		return nil, errNotAveraged(entries[others[0]])
	}
	if names := s.local[doubtful]; names != nil {
		return nil, &AmbiguousError{Tensors: names}
	}
	buffers, err := h.listedBuffers()
	if err != nil {
		return nil, err
	}
	s.noteRoles(choice, looks, buffers)
	s.noteConstants(choice, looks)
	s.noteGuesses(isLocal)
	if err := cmp.Or(s.Layout.Check(), s.noteTies(choice, entries, looks)); err != nil {
		return nil, err
	}
	if choice.Statement.Start != independent {
		s.Layout.noteStarts(looks, choice.Present)
	}
	if context := choice.Statement.founding(s.Layout, choice.Present); len(context) > 0 {
		s.Layout[0].Context = context
	}
	return s, nil
}

// propose gives a role to each tensor that isLocal does not decide.
func propose(entries map[string]entry, looks map[string]*look, isLocal map[string]bool) (*Survey, error) {
	isSummed, hasWeights := true, false
	for name, e := range entries {
		isSummed = isSummed && (e.Dtype == integerDtype || isLocal[name])
		hasWeights = hasWeights || looks[name].isWeight
	}
	s := &Survey{local: map[string][]string{}}
	for _, name := range slices.Sorted(maps.Keys(entries)) {
		e, seen := entries[name], looks[name]
		kind := kindOf(e, entries)
		if kind == "" && !hasRoomForFedAdam(name, entries) {
			kind = seen.kind(e, hasWeights)
		}
		if kind == statistics && mayBeParameters(name, entries, looks) {
			kind = doubtful
		}
		local, isDecided := isLocal[name]
		if isDecided && (kind == doubtful || kind == frozen) {
			kind = named
		}
		t := Tensor{Name: name, Shape: e.Shape, Local: local}
		if !isDecided && !isSummed {
			t.Local = kind != ""
		}
		switch {
		case t.Local:
			s.local[cmp.Or(kind, named)] = append(s.local[cmp.Or(kind, named)], name)
		case isSummed:
			t.Dtype = Int64
		case !isAveraged(e.Dtype):
			return nil, fmt.Errorf("%w; or name it as local, if it is not trained", errNotAveraged(e))
		case float64(seen.largest) > s.Largest:
			s.Largest, s.LargestIn = float64(seen.largest), name
		}
		s.HasZeros = s.HasZeros || !t.Local && (seen.hasZero || seen.count == 0)
		s.Layout = append(s.Layout, t)
	}
	return s, nil
}

// noteRoles says which shared tensors are buffers, and which are never negative. The rest stay as they were.
func (s *Survey) noteRoles(choice Choice, looks map[string]*look, buffers []string) {
	for i := range s.Layout {
		t, role := &s.Layout[i], choice.Statement.Roles[s.Layout[i].Name]
		if t.Local || t.Dtype == Int64 {
			continue
		}
		before, wasThere := choice.Present.find(t.Name)
		t.Stated = role == Trained || role == Buffer || role == NonNegative
		t.Buffer = t.Stated && role != Trained || !t.Stated && slices.Contains(buffers, t.Name)
		if wasThere && !before.Local && !t.Stated && (buffers == nil || t.Buffer == before.Buffer) {
			t.Buffer, t.Sign, t.Stated = before.Buffer, before.Sign, before.Stated
			continue
		}
		seen := looks[t.Name]
		switch {
		case role == NonNegative, role == Buffer && wasKnownVariance(*t) && !seen.hasNegative:
			t.Sign = nonNegative
		case !t.Stated && seen.mayBeVariance(*t):
			t.Sign = nonNegative
		case role == Buffer && mayBeVariance(t.Name) && !seen.hasNegative: // Only its name says that it is never negative.
			t.Sign, t.Stated = nonNegative, false
		case mayBeVariance(t.Name) || varianceName.MatchString(t.Name):
			t.Sign = anySign
		}
	}
}

// noteConstants gives a digest to each tensor that is stated to be a constant, or is local only because it looks so.
func (s *Survey) noteConstants(choice Choice, looks map[string]*look) {
	guesses := slices.Concat(s.local[constants], s.local[frozen])
	for i, t := range s.Layout {
		before, wasThere := choice.Present.find(t.Name)
		role := choice.Statement.Roles[t.Name]
		isNamed := role == Local || slices.ContainsFunc(choice.Local, func(p string) bool { return matches(p, t.Name) })
		isConstant := role == Constant || before.Constant != "" || !wasThere && slices.Contains(guesses, t.Name)
		if !t.Local || isNamed || !isConstant {
			continue
		}
		s.Layout[i].Constant, s.Layout[i].Stated = before.Constant, role == Constant || before.Stated
		if seen := looks[t.Name]; seen.count > 0 {
			s.Layout[i].Constant = seen.constant.String()
		}
	}
}

func (s *Survey) noteGuesses(isDecided map[string]bool) {
	s.guesses = map[string]Role{}
	for _, name := range slices.Concat(s.local[statistics], s.local[constants], s.local[frozen]) {
		if _, is := isDecided[name]; !is {
			t, _ := s.Layout.find(name)
			s.guesses[name] = t.Role()
		}
	}
}

// CheckStated returns an [AmbiguousError] if a tensor would stay at the bank only because of how it looks. It may be
// trained all the same, and the banks' models would then drift apart with no error.
func (s *Survey) CheckStated() error {
	if len(s.guesses) == 0 {
		return nil
	}
	return &AmbiguousError{slices.Sorted(maps.Keys(s.guesses)), s.guesses}
}

// noteTies takes the founder's word. Without that, it ties tensors that have equal values, since Transformers unties
// two tensors of a file if they differ at all.
func (s *Survey) noteTies(choice Choice, entries map[string]entry, looks map[string]*look) error {
	stated, first := choice.Statement.Ties, map[string]string{}
	groups := groupsOf(stated)
	for i, t := range s.Layout {
		id := groups[t.Name]
		if stated == nil {
			id = looks[t.Name].identity(entries[t.Name])
		}
		if before, _ := choice.Present.find(t.Name); stated == nil && before.Stated && t.Stated {
			if leader, has := s.Layout.find(before.TiedTo); has && leader.canLead(t) {
				s.Layout[i].TiedTo = before.TiedTo
			}
			continue
		}
		if id == "" || t.Local || t.Dtype == Int64 || stated == nil && (t.Stated || areCopies(first[id], t.Name)) {
			continue
		}
		if leader, _ := s.Layout.find(first[id]); first[id] != "" && !leader.canLead(t) {
			return fmt.Errorf("the statement ties %q to %q, which has another shape", t.Name, leader.Name)
		}
		s.Layout[i].TiedTo, first[id] = first[id], cmp.Or(first[id], t.Name)
		s.Layout[i].Stated = t.Stated || stated != nil && s.Layout[i].TiedTo != "" && t.Role() == Trained
	}
	return nil
}

// groupsOf gives one name to all the tensors that some ties join.
func groupsOf(ties map[string]string) map[string]string {
	groups := map[string]string{}
	for one, other := range ties {
		from, to := cmp.Or(groups[one], one), cmp.Or(groups[other], other)
		groups[one], groups[other] = to, to
		for name, group := range groups {
			if group == from {
				groups[name] = to
			}
		}
	}
	return groups
}

// newLooks hashes only the tensors that have another with which they could be tied.
func (c Choice) newLooks(entries map[string]entry) map[string]*look {
	looks, alike := map[string]*look{}, map[string]int{}
	for _, e := range entries {
		alike[fmt.Sprint(e.Shape)]++
	}
	for _, e := range entries {
		before, _ := c.Present.find(e.name)
		isConstant := c.Statement.Roles[e.name] == Constant || before.Constant != "" || kindOf(e, entries) == frozen
		looks[e.name] = newLook(e, isConstant)
		if alike[fmt.Sprint(e.Shape)] > 1 && c.Statement.Ties == nil {
			looks[e.name].digest = sha256.New()
		}
	}
	return looks
}

// lookAt reads all the tensors. If it may skip, it reads to their end only those that begin as another does.
func (h *Header) lookAt(looks map[string]*look, bytesOf func(entry) io.Reader, choice Choice) error {
	if err := lookAtEach(h.entries, looks, bytesOf, choice.HasBound); err != nil || !choice.HasBound {
		return err
	}
	alike, fresh := map[string]int{}, choice.newLooks(h.byName())
	for _, e := range h.entries {
		alike[looks[e.name].identity(e)]++
	}
	var twins []entry
	for _, e := range h.entries {
		if id := looks[e.name].identity(e); id != "" && alike[id] > 1 {
			twins, looks[e.name] = append(twins, e), fresh[e.name]
		}
	}
	return lookAtEach(twins, looks, bytesOf, false)
}

// lookAtEach reads some tensors in order. If it may skip, it leaves each as soon as it is no mask.
func lookAtEach(entries []entry, looks map[string]*look, bytesOf func(entry) io.Reader, maySkip bool) error {
	values, buf := make([]float32, glance), make([]byte, 8*glance)
	for _, e := range entries {
		r, seen := bytesOf(e), looks[e.name]
		if !isAveraged(e.Dtype) {
			if maySkip {
				continue
			}
			if _, err := io.CopyN(io.Discard, r, e.bytes()); err != nil {
				return inTensor(e, err)
			}
			continue
		}
		for _, count := range blocks(e.values(), glance) {
			if err := readValues(r, values[:count], e.Dtype, buf); err != nil {
				return inTensor(e, err)
			}
			seen.add(values[:count])
			if maySkip && len(seen.distinct) > 2 && !seen.isTable {
				break
			}
		}
	}
	return nil
}

// decide says of each tensor that the choice covers whether it is local. A pattern that
// matches nothing is an error, since a misspelling could share a private layer.
func (c Choice) decide(entries map[string]entry) (isLocal map[string]bool, err error) {
	isLocal = map[string]bool{}
	for _, t := range c.Present {
		isLocal[t.Name] = t.Local
	}
	for name, role := range c.Statement.Roles {
		before, _ := c.Present.find(name)
		if role == Local || role == Constant {
			isLocal[name] = true
		} else if isAveraged(entries[name].Dtype) && before.Role() != Local { // Only a pattern shares what was private.
			isLocal[name] = false
		}
	}
	for i, pattern := range slices.Concat(c.Share, c.Local) {
		local, isUsed := i >= len(c.Share), false
		for name, e := range entries {
			if matches(pattern, name) && (local || isAveraged(e.Dtype)) {
				isLocal[name], isUsed = local, true
			}
		}
		if !isUsed && local {
			return nil, fmt.Errorf("%q matches no tensor: give a whole name, a module's, or a pattern with *", pattern)
		} else if !isUsed {
			return nil, fmt.Errorf("%q matches no tensor that can be averaged: give a whole name, a module's, "+
				"or a pattern with *", pattern)
		}
	}
	return isLocal, nil
}

// plainName leaves out the parts that PyTorch's wrappers add to a name, since the Python package ignores those.
func plainName(name string) string {
	isWrapper := func(part string) bool { return part == "module" || part == "_orig_mod" }
	return strings.Join(slices.DeleteFunc(strings.Split(name, "."), isWrapper), ".")
}

func matches(pattern, name string) bool {
	glob := func(pattern string) bool { // A wildcard takes "/" too, which Keras has in its names.
		ok, _ := path.Match(strings.ReplaceAll(pattern, "/", "\x00"), strings.ReplaceAll(name, "/", "\x00"))
		return ok
	}
	return pattern == name || glob(pattern) || glob(pattern+"[./]*")
}

// LocalNote says which tensors stay at the bank, and with which settings to overrule that. It is "" if none does.
func (s *Survey) LocalNote(settings string) string {
	var kinds []string
	for _, kind := range slices.Sorted(maps.Keys(s.local)) {
		kinds = append(kinds, fmt.Sprintf("%s (%s)", kind, Some(s.local[kind])))
	}
	if kinds == nil {
		return ""
	}
	return fmt.Sprintf("These are not averaged, and stay at each bank: %s. To choose otherwise, name tensors with %s.",
		strings.Join(kinds, "; "), settings)
}

// BoundWarning says that the file would be refused as an update under a bound, or is "" if it would not.
func (s *Survey) BoundWarning(bound float64) string {
	if float32(s.Largest) <= float32(bound) {
		return ""
	}
	return fmt.Sprintf("warning: the model's largest value is %v, in %q, so banks cannot submit it under a bound of %g",
		float32(s.Largest), s.LargestIn, bound)
}

// Some lists the first few names of tensors.
func Some(names []string) string {
	const most = 3
	if len(names) > most {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:most], ", "), len(names)-most)
	}
	return strings.Join(names, ", ")
}
