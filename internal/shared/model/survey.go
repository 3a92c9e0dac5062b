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
	return h.survey(choice, !errors.Is(err, io.EOF), func(entry) io.Reader { return r })
}

// Survey is NewSurvey for an open model.
func (t *Template) Survey(choice Choice) (*Survey, error) {
	hasValues := slices.ContainsFunc(t.files, func(f templateFile) bool { return f.reaches(1) })
	if err := t.checkLengths(); err != nil && hasValues {
		return nil, err
	}
	return t.survey(choice, hasValues, func(e entry) io.Reader { return t.bytesOf(e) })
}

func (h *Header) survey(choice Choice, hasValues bool, bytesOf func(entry) io.Reader) (*Survey, error) {
	entries := h.byName()
	isLocal, err := choice.decide(entries)
	if err != nil {
		return nil, err
	}
	looks := newLooks(entries)
	if hasValues {
		if err := h.lookAt(looks, bytesOf, choice.HasBound); err != nil {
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
		return nil, fmt.Errorf("the file does not show whether these are running statistics or are trained, since "+
			"they lack the rest of a normalization layer: %s. Name them with --share to average them, or with "+
			"--local to keep them at each bank (share and local in a cluster file or in Python)", Some(names))
	}
	s.findTies(entries, looks)
	s.noteConstants(choice, looks)
	return s, cmp.Or(s.Layout.markBuffers(h.Metadata, choice.Present), s.Layout.Check())
}

// propose gives a role to each tensor that isLocal does not decide.
func propose(entries map[string]entry, looks map[string]*look, isLocal map[string]bool) (*Survey, error) {
	isSummed := true
	for name, e := range entries {
		isSummed = isSummed && (e.Dtype == integerDtype || isLocal[name])
	}
	s := &Survey{local: map[string][]string{}}
	for _, name := range slices.Sorted(maps.Keys(entries)) {
		e, seen := entries[name], looks[name]
		kind := kindOf(e, entries)
		if kind == "" && seen.isMask(e) && !hasRoomForFedAdam(name, entries) {
			kind = constants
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

// noteConstants gives a digest to each tensor that stays at the bank only because it looks like a constant.
func (s *Survey) noteConstants(choice Choice, looks map[string]*look) {
	guesses := slices.Concat(s.local[constants], s.local[frozen])
	for i, t := range s.Layout {
		before, wasThere := choice.Present.find(t.Name)
		isNamed := slices.ContainsFunc(choice.Local, func(pattern string) bool { return matches(pattern, t.Name) })
		isGuess := before.Constant != "" || !wasThere && slices.Contains(guesses, t.Name)
		if !t.Local || isNamed || !isGuess {
			continue
		}
		s.Layout[i].Constant = before.Constant
		if seen := looks[t.Name]; seen.count > 0 {
			s.Layout[i].Constant = seen.constant.String()
		}
	}
}

// findTies goes by values alone. Transformers unties two tensors of a file if they differ at all.
func (s *Survey) findTies(entries map[string]entry, looks map[string]*look) {
	first := map[string]string{}
	for i, t := range s.Layout {
		if id := looks[t.Name].identity(entries[t.Name]); id != "" && !t.Local {
			s.Layout[i].TiedTo, first[id] = first[id], cmp.Or(first[id], t.Name)
		}
	}
}

// newLooks hashes only the tensors that have another with which they could be tied.
func newLooks(entries map[string]entry) map[string]*look {
	looks, alike := map[string]*look{}, map[string]int{}
	for _, e := range entries {
		alike[fmt.Sprint(e.Shape)]++
	}
	for _, e := range entries {
		looks[e.name] = newLook(e, kindOf(e, entries))
		if alike[fmt.Sprint(e.Shape)] > 1 {
			looks[e.name].digest = sha256.New()
		}
	}
	return looks
}

// lookAt reads all the tensors. If it may skip, it reads to their end only those that begin as another does.
func (h *Header) lookAt(looks map[string]*look, bytesOf func(entry) io.Reader, maySkip bool) error {
	if err := lookAtEach(h.entries, looks, bytesOf, maySkip); err != nil || !maySkip {
		return err
	}
	alike, fresh := map[string]int{}, newLooks(h.byName())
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
	const glance = 1 << 14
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

// SharesLocalOf returns the tensors that l shares and an earlier layout kept at the bank, unless a pattern names them.
func (l Layout) SharesLocalOf(earlier Layout, patterns []string) (names []string) {
	wasLocal := map[string]bool{}
	for _, t := range earlier {
		if t.Local {
			wasLocal[plainName(t.Name)] = true
		}
	}
	for _, t := range l.Shared() {
		isNamed := slices.ContainsFunc(patterns, func(pattern string) bool { return matches(pattern, t.Name) })
		if wasLocal[plainName(t.Name)] && !isNamed {
			names = append(names, t.Name)
		}
	}
	return names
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
