package liars

import (
	"bytes"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/holders"
	"github.com/sealedsum/sealedsum/internal/shared/mail"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/record"
)

// This file turns the bytes of a message or of a ledger record into a Go value, and walks
// through its fields. With the type at hand, a field that an honest sender leaves out is there too.

// message is bytes that have been decoded.
type message struct {
	value  reflect.Value
	encode func() []byte
}

// knownTypes has every type that a call of api.Conn or a change of the ledger is made of.
var knownTypes = sync.OnceValue(func() (types []reflect.Type) {
	var add func(t reflect.Type)
	add = func(t reflect.Type) {
		if slices.Contains(types, t) {
			return
		}
		types = append(types, t)
		switch t.Kind() {
		case reflect.Pointer, reflect.Slice, reflect.Array, reflect.Map:
			add(t.Elem())
		case reflect.Struct:
			for _, field := range fieldsOf(t) {
				add(field.Type)
			}
		}
	}
	for method := range reflect.TypeFor[*api.Conn]().Methods() {
		for _, t := range slices.Concat(slices.Collect(method.Type.Ins())[1:], slices.Collect(method.Type.Outs())) {
			add(t)
		}
	}
	// The rest travel without being named in a method's signature.
	others := []any{rules.Change{}, policy.Tip{}, policy.Order{}, api.Problem{}, holders.Envelope{}, mail.Letter{}}
	for _, v := range others {
		add(reflect.TypeOf(v))
	}
	return types
})

// fieldsOf returns the fields that a sender can set, with those of embedded structs among them.
func fieldsOf(t reflect.Type) (fields []reflect.StructField) {
	for field := range t.Fields() {
		switch {
		case field.Anonymous && field.Type.Kind() == reflect.Struct:
			for _, inner := range fieldsOf(field.Type) {
				inner.Index = slices.Concat(field.Index, inner.Index)
				fields = append(fields, inner)
			}
		case field.IsExported() && (field.Tag.Get("json") != "-" || t == reflect.TypeFor[record.Manifest]()):
			fields = append(fields, field)
		}
	}
	return fields
}

// jsonShape is the keys that a struct may have in JSON, and those that it always has.
type jsonShape struct {
	of            reflect.Type
	keys, certain []string
}

var jsonShapes = sync.OnceValue(func() (shapes []jsonShape) {
	for _, t := range knownTypes() {
		if t.Kind() != reflect.Struct {
			continue
		}
		shape := jsonShape{of: t}
		for _, field := range fieldsOf(t) {
			key, options, _ := strings.Cut(field.Tag.Get("json"), ",")
			shape.keys = append(shape.keys, key)
			if !strings.Contains(options, "omit") {
				shape.certain = append(shape.certain, key)
			}
		}
		shapes = append(shapes, shape)
	}
	return shapes
})

// decode returns false for bytes that are of no known type. Where several fit, as with `{}` and `[]`, it picks one.
func decode(d dice, data []byte) (message, bool) {
	var fitting []reflect.Type
	switch {
	case bytes.HasPrefix(data, []byte("{")):
		var object map[string]json.RawMessage
		if json.Unmarshal(data, &object) != nil {
			break
		}
		for _, shape := range jsonShapes() {
			present := func(keys []string) int {
				return len(slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return object[key] == nil }))
			}
			if len(shape.keys) > 0 && present(shape.keys) == len(object) &&
				present(shape.certain) == len(shape.certain) {
				fitting = append(fitting, shape.of)
			}
		}
	case bytes.HasPrefix(data, []byte("[")):
		for method := range reflect.TypeFor[*api.Conn]().Methods() {
			if t := method.Type; t.NumOut() == 2 && isList(t.Out(0)) && !slices.Contains(fitting, t.Out(0)) {
				fitting = append(fitting, t.Out(0))
			}
		}
	default:
		return decodeBinary(data)
	}
	for _, i := range d.Perm(len(fitting)) {
		v, decoder := reflect.New(fitting[i]), json.NewDecoder(bytes.NewReader(data))
		decoder.DisallowUnknownFields()
		if decoder.Decode(v.Interface()) == nil {
			return message{v.Elem(), func() []byte {
				encoded, _ := json.Marshal(v.Interface()) // what cannot be encoded is sent as nothing
				return encoded
			}}, true
		}
	}
	return message{}, false
}

// piece is a piece's header and its ciphertexts.
type piece struct {
	record.Header
	Ciphertexts []byte
}

// decodeBinary knows the few formats that are not JSON.
func decodeBinary(data []byte) (message, bool) {
	if m, err := record.ParseManifest(data); err == nil {
		return message{reflect.ValueOf(m).Elem(), func() []byte {
			if m.Detail != record.Bare {
				m.Seal()
			}
			return m.Bytes()
		}}, true
	}
	if r, err := record.ParseReceipt(data); err == nil {
		return message{reflect.ValueOf(r).Elem(), r.Bytes}, true
	}
	if h, err := record.ParseHeader(data); err == nil {
		p := &piece{h, data[len(h.Bytes()):]}
		return message{
			reflect.ValueOf(p).Elem(),
			func() []byte { return append(p.Header.Bytes(), p.Ciphertexts...) },
		}, true
	}
	if g, err := record.ParseGroupSummary(data); err == nil {
		return message{reflect.ValueOf(&g).Elem(), func() []byte { return g.Bytes() }}, true
	}
	return message{}, false
}

func isBytes(t reflect.Type) bool {
	return (t.Kind() == reflect.Slice || t.Kind() == reflect.Array) && t.Elem().Kind() == reflect.Uint8
}

func isList(t reflect.Type) bool { return t.Kind() == reflect.Slice && !isBytes(t) }

// walk shows visit every part of a value, outermost first, with a path such as ".Nodes[].URL". It goes
// on into JSON that a field holds as text. Visit reports whether it has changed the part, and so does walk.
func walk(d dice, v reflect.Value, path string, visit func(path string, v reflect.Value) bool) (changed bool) {
	if visit(path, v) {
		return true
	}
	each := func(path string, part reflect.Value) { changed = walk(d, part, path, visit) || changed }
	switch t := v.Type(); {
	case t == reflect.TypeFor[time.Time]():
	case t.Kind() == reflect.String, t == reflect.TypeFor[json.RawMessage]():
		text := v.Convert(reflect.TypeFor[[]byte]()).Bytes()
		if !bytes.HasPrefix(text, []byte("{")) {
			break
		}
		if inner, ok := decode(d, text); ok && walk(d, inner.value, path+"{}", visit) {
			v.Set(reflect.ValueOf(inner.encode()).Convert(t))
			return true
		}
	case isBytes(t):
	case t.Kind() == reflect.Pointer && !v.IsNil():
		each(path+"*", v.Elem())
	case t.Kind() == reflect.Struct:
		for _, field := range fieldsOf(t) {
			each(path+"."+field.Name, v.FieldByIndex(field.Index))
		}
	case t.Kind() == reflect.Slice, t.Kind() == reflect.Array:
		for i := range min(v.Len(), 12) {
			each(path+"[]", v.Index(i))
		}
	case t.Kind() == reflect.Map:
		for _, key := range sortedKeys(v) {
			element := copyOf(v.MapIndex(key))
			each(path+"[]", element)
			v.SetMapIndex(key, element)
		}
	}
	return changed
}

func sortedKeys(m reflect.Value) []reflect.Value {
	return slices.SortedFunc(slices.Values(m.MapKeys()),
		func(a, b reflect.Value) int { return strings.Compare(fmt.Sprint(a), fmt.Sprint(b)) })
}

// copyOf returns a copy that can be set, and that shares nothing but bytes with the original.
func copyOf(v reflect.Value) reflect.Value {
	t := v.Type()
	c := reflect.New(t).Elem()
	c.Set(v)
	switch {
	case isBytes(t) || v.IsZero():
	case t.Kind() == reflect.Pointer:
		c.Set(copyOf(v.Elem()).Addr())
	case t.Kind() == reflect.Struct:
		for _, field := range fieldsOf(t) {
			c.FieldByIndex(field.Index).Set(copyOf(v.FieldByIndex(field.Index)))
		}
	case t.Kind() == reflect.Slice:
		c.Set(reflect.MakeSlice(t, v.Len(), v.Len()))
		for i := range v.Len() {
			c.Index(i).Set(copyOf(v.Index(i)))
		}
	case t.Kind() == reflect.Map:
		c.Set(reflect.MakeMap(t))
		for key, element := range v.Seq2() {
			c.SetMapIndex(key, copyOf(element))
		}
	}
	return c
}
