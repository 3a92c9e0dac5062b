package model

// Equal names and shapes do not make tensors mean the same. Their context does: the order of their labels, the settings
// of the model, and the frozen weights beneath them. A layout has only digests of it, since the nodes can read that.

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// Context has the digests of each part of a model's context, by a name that users know, with spaces between them.
type Context map[string]string

// BaseModelKey is the setting that has the name on a hub of the model under an adapter, without its owner.
const BaseModelKey = "the model in base_model_name_or_path"

// BaseWeightsKey is the setting that has the [Template.Glimpse] of the model under an adapter, if that is a folder.
const BaseWeightsKey = "the weights in base_model_name_or_path"

const (
	labelsOf   = "labels of "
	frozenAs   = "frozen "
	classes    = "config.json: id2label"
	vocabulary = "tokenizer.json: vocabulary"
	// numbered takes the place of a digest of labels or classes that are only 0, 1, 2 and so on.
	numbered = "numbered"
	// mostFrozen keeps a layout within an order's size.
	mostFrozen = 2000
)

var (
	// These settings say how a model is run, trained or saved, or what its tensors' names show anyway.
	idleSetting = regexp.MustCompile(`^_|^(output|init|base_model|auto_map|return|task|forced|use_return)|` +
		`version|dtype|drop|cache|checkpointing|token_ids?$|tokens$|architectures|implementation|initializer|` +
		`quantization|name_or_path|revision|inference_mode|modules$|^target_|^layers_|runtime_config|megatron|` +
		`chunk_size|^mask_|spec_augment|loss|tokenizer_class|finetuning_task|torchscript|bfloat16|^use_flash|` +
		`^(max|min)_(length|new)|^num_(beam|return)|penalty|ngram|^top_[kp]$|^typical_p$|^temperature$|^do_sample$|` +
		`early_stopping|^bad_words|^prefix$|^label2id$|^id2label$|^num_labels$|` +
		`_limit$|^num_classes$|^vocab_size$|_cost$|url$|^tag$|^paper_|^hf_hub|^source$|^test_|crop|^interpolation$`)
	// For other settings, a file's null may stand for a value that the library works out when it loads the file.
	offIfNull     = regexp.MustCompile(`window|softcap|clip`)
	embeddingName = regexp.MustCompile(`(embed[^.]*|wte)\.weight$`)
	// A first axis of these has nothing to do with classes, even if it is as long.
	notOfClasses = regexp.MustCompile(`(?i)embed|lora_`)
)

func digestOf(value any) string {
	text, _ := json.Marshal(value) // It was read from JSON.
	digest := sha256.Sum256(text)
	return fmt.Sprintf("%x", digest[:8])
}

// digestOfLabels takes labels as text. Those that only count an axis from 0 say no more than none.
func digestOfLabels(axes [][]any) string {
	texts, isNumbered := make([][]string, len(axes)), true
	for axis, labels := range axes {
		counts := true
		for i, label := range labels {
			text := fmt.Sprint(label)
			if number, isNumber := label.(float64); isNumber {
				text = strconv.FormatFloat(number, 'f', -1, 64)
			}
			texts[axis], counts = append(texts[axis], text), counts && text == strconv.Itoa(i)
		}
		if counts {
			texts[axis] = nil
		}
		isNumbered = isNumbered && counts
	}
	if isNumbered {
		return numbered
	}
	return digestOf(texts)
}

// Context returns the digests of what the statement says of a layout's shared tensors.
func (s Statement) Context(l Layout) Context {
	c := Context{}
	for name, axes := range s.Labels {
		isLabelled := slices.ContainsFunc(axes, func(labels []any) bool { return labels != nil })
		if t, has := l.find(name); has && !t.Local && isLabelled {
			c[labelsOf+name] = digestOfLabels(axes)
		}
	}
	for name, digests := range s.Frozen {
		if fields := strings.Fields(digests); len(fields) > 0 {
			c[frozenAs+name] = strings.Join(fields, " ")
		}
	}
	for file, settings := range s.Settings {
		c.addSettings(file+": ", settings)
	}
	if slices.ContainsFunc(l, isOwnEmbedding) {
		delete(c, vocabulary)
	}
	if names, _ := s.classes(); names != nil {
		c[classes] = digestOf(names)
	}
	return c
}

// isOwnEmbedding reports whether a tensor lets each bank have its own tokens.
func isOwnEmbedding(t Tensor) bool {
	return t.Role() == Local && embeddingName.MatchString(t.Name)
}

func (c Context) addSettings(prefix string, settings map[string]any) {
	for key, value := range settings {
		inner, isTable := value.(map[string]any)
		switch {
		case key == BaseWeightsKey:
			c[prefix+key] = fmt.Sprint(value)
		case key == "sliding_window" && settings["use_sliding_window"] == false: // A file keeps its number.
			c[prefix+key] = digestOf(nil)
		case value == nil && !offIfNull.MatchString(key), idleSetting.MatchString(key) && key != BaseModelKey:
		case isTable && !strings.HasSuffix(key, "_pattern"): // In a pattern, an entry that is missing counts too.
			c.addSettings(prefix+key+".", inner)
		default:
			c[prefix+key] = digestOf(value)
		}
	}
}

// classes returns the classes of a Transformers model by their numbers, or nil if they only have numbers.
func (s Statement) classes() (names map[string]string, count int) {
	config := s.Settings["config.json"]
	byNumber, _ := config["id2label"].(map[string]any)
	byName, _ := config["label2id"].(map[string]any)
	listed, inverted := map[string]string{}, map[string]string{}
	for number, name := range byNumber {
		listed[number] = fmt.Sprint(name)
	}
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		inverted[fmt.Sprint(byName[name])] = name
	}
	areNamed := func(names map[string]string) bool {
		return slices.ContainsFunc(slices.Collect(maps.Keys(names)), func(n string) bool { return names[n] != "LABEL_"+n })
	}
	switch {
	case areNamed(listed):
		for name, number := range byName { // Training goes by these numbers, so they count where they contradict.
			own := fmt.Sprint(number)
			if listed[own] != "" && listed[own] != name && slices.Contains(slices.Collect(maps.Values(listed)), name) {
				return merged(listed, map[string]string{"label2id": digestOf(byName)}), len(listed)
			}
		}
		return listed, len(listed)
	case areNamed(inverted):
		return inverted, len(inverted)
	}
	if config != nil && len(listed) == 0 {
		return nil, 2 // Transformers saves no labels if there are two.
	}
	return nil, len(listed)
}

// sharesClasses is false if each bank may have a head and classes of its own.
func (s Statement) sharesClasses(l Layout) bool {
	_, count := s.classes()
	return count > 0 && slices.ContainsFunc(l.Shared(), func(t Tensor) bool {
		hasNone := strings.Contains(t.Name, "class") // A detector has one more, for no object.
		return len(t.Shape) > 0 && (t.Shape[0] == count || hasNone && t.Shape[0] == count+1) &&
			!notOfClasses.MatchString(t.Name)
	})
}

// Comparable names the parts of a context in which banks are compared with each other, if the founder is silent.
var Comparable = [...]string{"their labels", classes, "adapter_config.json: lora_alpha", vocabulary}

// Unrecorded returns a digest of each [Comparable] part that the statement has and a layout lacks, or "".
func (s Statement) Unrecorded(l Layout) (digests [len(Comparable)]string) {
	own, labels := s.Context(l), Context{}
	maps.DeleteFunc(own, func(name, _ string) bool { return l.Context()[name] != "" && l.Context()[name] != numbered })
	if !s.sharesClasses(l) {
		delete(own, classes)
	}
	for name, digest := range own {
		if strings.HasPrefix(name, labelsOf) {
			labels[name] = digest
		}
	}
	if len(labels) > 0 {
		own[Comparable[0]] = digestOf(labels)
	}
	for i, name := range Comparable {
		digests[i] = own[name]
	}
	return digests
}

// founding returns the context of a new layout. What the statement is silent on stays as it was, if it can still hold.
func (s Statement) founding(l, present Layout) Context {
	c, added := s.Context(l), l.AddedSince(present)
	if !s.sharesClasses(l) {
		delete(c, classes)
		delete(c, "config.json: problem_type")
	} else if c[classes] == "" {
		c[classes] = numbered
	}
	for i, name := range slices.Sorted(maps.Keys(s.Frozen)) {
		if i%(len(s.Frozen)/(mostFrozen+1)+1) != 0 {
			delete(c, frozenAs+name)
		}
	}
	for name, digests := range present.Context() {
		holds := len(s.Settings) == 0 && added == nil
		if tensor, is := strings.CutPrefix(name, labelsOf); is {
			t, has := l.find(tensor)
			holds = has && !t.Local && !slices.Contains(added, tensor) && c[name] == ""
		} else if strings.HasPrefix(name, frozenAs) {
			holds = len(s.Frozen) == 0
		}
		if holds {
			c[name] = digests
		}
	}
	maps.DeleteFunc(c, func(name, digest string) bool { return digest == numbered && name != classes })
	return c
}

// Context returns what the founder has recorded. It takes a whole layout, and not just the shared tensors.
func (l Layout) Context() Context {
	if len(l) == 0 {
		return nil
	}
	return l[0].Context
}

// Check refuses a bank's context if it differs from the founder's, c. What only one of them states is not compared,
// since libraries and files leave out different things. Labels could then be in any order, so they are refused
// unless the banks are compared with each other.
func (c Context) Check(own Context, areBanksCompared bool) error {
	var frozen, labels, unrecorded, settings []string
	for _, name := range slices.Sorted(maps.Keys(own)) {
		tensor, isLabels := strings.CutPrefix(name, labelsOf)
		switch {
		case c[name] == "" && isLabels && !areBanksCompared && own[name] != numbered:
			unrecorded = append(unrecorded, tensor)
		case c[name] == "" || c[name] == numbered && areBanksCompared || areSame(c[name], own[name]):
		case isLabels:
			labels = append(labels, tensor)
		case strings.HasPrefix(name, frozenAs):
			frozen = append(frozen, strings.TrimPrefix(name, frozenAs))
		default:
			settings = append(settings, name)
		}
	}
	const orReshape = "If all banks are to change, an operator gives the new model to 'sealedsum model reshape'"
	switch {
	case settings != nil:
		return fmt.Errorf("these settings differ from the founder's, so the tensors would mean something else than at "+
			"other banks: %s. Train with the founder's settings. %s", Some(settings), orReshape)
	case frozen != nil:
		return fmt.Errorf("these frozen weights differ from the founder's, so the average would not fit them: %s. "+
			"Load the founder's release, with the same seed if anything draws them. %s", Some(frozen), orReshape)
	case labels != nil:
		return fmt.Errorf("the labels of %s differ from the founder's, or are in another order, so unlike values would "+
			"be averaged: put them in the founder's order. %s", Some(labels), orReshape)
	case unrecorded != nil:
		return fmt.Errorf("%s has labels, and the model was founded without them, so nothing shows that all banks have "+
			"one order: send plain arrays in an agreed order, or have an operator state the labels in "+
			"'sealedsum model reshape'", Some(unrecorded))
	}
	return nil
}

// areSame reports whether the values as either side holds them are what the other's are or could be rounded to.
func areSame(some, others string) bool {
	a, b := strings.Split(some, " "), strings.Split(others, " ")
	return slices.Contains(a, b[0]) || slices.Contains(b, a[0])
}
