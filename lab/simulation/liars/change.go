package liars

import (
	"bytes"
	"crypto"
	"crypto/x509"
	"encoding/binary"
	"fmt"
	"math"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
)

// memory has some of the values that the liar has seen, by type. Put in another place or at
// another time, they are its stale and foreign values.
type memory map[reflect.Type][]reflect.Value

const valuesPerType = 24

func (m memory) note(d dice, v reflect.Value) {
	walk(d, v, "", func(_ string, part reflect.Value) bool {
		switch kept := m[part.Type()]; {
		case part.IsZero():
		case len(kept) < valuesPerType:
			m[part.Type()] = append(kept, part)
		case d.chance(0.1):
			kept[d.IntN(len(kept))] = part
		}
		return false
	})
}

// recall sets v to a value of its type, if one has been seen.
func (m memory) recall(d dice, v reflect.Value) bool {
	kept, place := m[v.Type()], d.Float64() // the same dice find the same value as the list grows
	if len(kept) > 0 {
		v.Set(copyOf(kept[int(place*float64(len(kept)))]))
	}
	return len(kept) > 0
}

// change gives a value of any type another: none, one seen elsewhere, or one at a boundary.
func (m memory) change(d dice, v reflect.Value) {
	switch way := d.IntN(6); {
	case way < 2 && !v.IsZero():
		v.SetZero()
	case way == 2 && m.recall(d, v):
	default:
		m.push(d, v)
	}
}

// push moves a value to a boundary, or just off what it was.
func (m memory) push(d dice, v reflect.Value) {
	switch t := v.Type(); {
	case t == reflect.TypeFor[time.Time]():
		shift := pick(d, -1, 1, time.Second, -time.Hour, time.Hour, math.MaxInt64, math.MinInt64)
		v.Set(reflect.ValueOf(time.Now().Add(shift).UTC()))
	case t == reflect.TypeFor[refusal.Code]():
		v.Set(reflect.ValueOf(pick(d, refusal.Kinds...).Code))
	case t.Kind() == reflect.Bool:
		v.SetBool(!v.Bool())
	case v.CanInt():
		v.SetInt(boundary(d, v.Int()))
	case v.CanUint():
		v.SetUint(uint64(boundary(d, int64(v.Uint()))))
	case v.CanFloat():
		v.SetFloat(pick(d, -1, 1e-9, 1e30, 2*v.Float(), v.Float()/2))
	case t.Kind() == reflect.String:
		old := v.String()
		v.SetString(pick(d, old+"x", old[:len(old)/2], "../x", strings.Repeat("x", 300), "\x00/", "https://"+old))
	case isBytes(t) && t.Kind() == reflect.Array:
		copy(v.Bytes(), flipped(d, v.Bytes()))
	case isBytes(t):
		v.SetBytes(damaged(d, v.Bytes()))
	case t.Kind() == reflect.Slice:
		m.pushList(d, v)
	case t.Kind() == reflect.Array && v.Len() > 0:
		v.Index(d.IntN(v.Len())).Set(v.Index(d.IntN(v.Len())))
	case t.Kind() == reflect.Map && v.Len() > 0:
		key := pick(d, sortedKeys(v)...)
		other, element := copyOf(key), v.MapIndex(key)
		m.change(d, other)
		v.SetMapIndex(key, pick(d, reflect.Value{}, element))
		v.SetMapIndex(other, pick(d, reflect.Value{}, element))
	default:
		m.invent(d, v, 0)
	}
}

func boundary(d dice, old int64) int64 {
	return pick(d, old-1, old+1, old-1, old+1, old+2, 2*old, -1, -1, 1, 100, old+1<<8, old+1<<16, old+1<<32, 1<<31,
		math.MaxInt64, math.MinInt64)
}

func flipped(d dice, data []byte) []byte {
	data = slices.Clone(data)
	if len(data) > 0 {
		data[d.IntN(len(data))] ^= 1 << d.IntN(8)
	}
	return data
}

func damaged(d dice, data []byte) []byte {
	return pick(d, flipped(d, data), flipped(d, data), data[:d.IntN(len(data)+1)], slices.Concat(data, []byte{0}),
		slices.Concat(data, data))
}

// pushList shortens a list, reorders it, or adds one element or very many.
func (m memory) pushList(d dice, v reflect.Value) {
	const many, manyBytes = 256, 1 << 20
	i, way := d.IntN(v.Len()+1), d.IntN(5)
	switch {
	case way == 0 && i < v.Len():
		v.Set(reflect.AppendSlice(v.Slice3(0, i, i), v.Slice(i+1, v.Len())))
	case way == 1 && i < v.Len():
		v.Set(v.Slice(0, i))
	case way == 2 && i+1 < v.Len():
		reflect.Swapper(v.Interface())(i, i+1)
	default:
		element := reflect.New(v.Type().Elem()).Elem()
		switch source := d.IntN(3); {
		case source == 0 && v.Len() > 0:
			element.Set(v.Index(i % v.Len()))
		case source < 2:
			m.invent(d, element, 0)
		}
		for range min(pick(d, 1, many, many), 1+manyBytes/sizeOf(d, element)) {
			v.Set(reflect.Append(v, element))
		}
	}
}

func sizeOf(d dice, v reflect.Value) (size int) {
	walk(d, v, "", func(_ string, part reflect.Value) bool {
		size += 8
		if part.Kind() == reflect.String || part.Kind() == reflect.Slice {
			size += part.Len()
		}
		return false
	})
	return size
}

// invent makes up a value, mostly from those that have been seen. A struct gets one field or all.
func (m memory) invent(d dice, v reflect.Value, depth int) {
	switch t := v.Type(); {
	case d.chance(0.7) && m.recall(d, v), depth > 6:
	case t.Kind() == reflect.Pointer:
		v.Set(reflect.New(t.Elem()))
		m.invent(d, v.Elem(), depth+1)
	case t.Kind() == reflect.Struct && len(fieldsOf(t)) > 0:
		fields := fieldsOf(t)
		if d.chance(0.5) {
			fields = []reflect.StructField{pick(d, fields...)}
		}
		for _, field := range fields {
			m.invent(d, v.FieldByIndex(field.Index), depth+1)
		}
	case isList(t):
		v.Set(reflect.MakeSlice(t, 1, 1))
		m.invent(d, v.Index(0), depth+1)
	case t.Kind() == reflect.Map:
		key, element := reflect.New(t.Key()).Elem(), reflect.New(t.Elem()).Elem()
		m.invent(d, key, depth+1)
		m.invent(d, element, depth+1)
		v.Set(reflect.MakeMap(t))
		v.SetMapIndex(key, element)
	case v.CanInt(), v.CanUint(), v.CanFloat(), t.Kind() == reflect.Bool, t.Kind() == reflect.String, isBytes(t):
		m.push(d, v)
	}
}

// inventOneField fills in one field of the struct that v points to.
func (l *liar) inventOneField(v any) {
	s := reflect.ValueOf(v).Elem()
	l.memory.invent(l.w.dice, s.FieldByIndex(pick(l.w.dice, fieldsOf(s.Type())...).Index), 0)
}

// edit is a change to one field. It can be made to one message after another, so that a lie is kept up.
type edit struct {
	seed uint64
	// path is chosen when the edit is first made.
	path   string
	chosen bool
}

// apply returns data with the edit made and signed anew, or as it is if it has no such field.
func (l *liar) apply(e *edit, data []byte) []byte {
	d := newDice(e.seed, 0)
	m, ok := decode(l.w.dice, data)
	switch {
	case !ok:
		return damaged(d, data)
	case !l.changeField(e, m.value):
		return data
	}
	return l.seal(d, m, data)
}

// changeField reports whether the value has the edit's field. In a list it changes one element, or all from there on.
func (l *liar) changeField(e *edit, value reflect.Value) bool {
	if !e.chosen {
		e.path, e.chosen = choosePath(l.w.dice, value), true
	}
	d, name := newDice(e.seed, 3), value.Type().String()+e.path
	skip, rest := pick(d, 0, 0, 0, 1, 2), pick(d, 1, math.MaxInt)
	return walk(l.w.dice, value, "", func(path string, v reflect.Value) bool {
		if path != e.path || rest == 0 {
			return false
		}
		if skip > 0 && strings.Contains(path, "[]") {
			skip--
			return false
		}
		before := show(v)
		l.memory.change(newDice(e.seed, 1), v)
		rest, l.w.Fields[name] = rest-1, true
		l.w.count("field changed")
		l.w.print("liar", fmt.Sprintf("%s: %.60s becomes %.60s", name, before, show(v)))
		return true
	})
}

func show(v reflect.Value) string {
	if v.Kind() == reflect.Slice || v.Kind() == reflect.Map {
		return fmt.Sprintf("%d elements", v.Len())
	}
	return fmt.Sprintf("%+v", v)
}

// seal signs and encodes a message. It returns the original if an encoder cannot cope with the change.
func (l *liar) seal(d dice, m message, original []byte) (sealed []byte) {
	defer func() {
		if recover() != nil {
			sealed = original
		}
	}()
	l.pen.sign(d, m.value, l.w.Liar == identity.Holder)
	return m.encode()
}

// choosePath prefers the outer fields, since there are so many more inner ones. It also prefers numbers
// and lists, since they have so many boundaries.
func choosePath(d dice, v reflect.Value) string {
	var paths []string
	walk(d, v, "", func(path string, part reflect.Value) bool {
		if !slices.Contains(paths, path) && !strings.HasSuffix(path, "*") && !strings.HasSuffix(path, "{}") {
			paths = append(paths, path)
			if part.CanInt() || part.CanUint() || isList(part.Type()) {
				paths = append(paths, path, path)
			}
		}
		return false
	})
	for {
		path := pick(d, paths...)
		depth := max(strings.Count(path, ".")+strings.Count(path, "["), 1)
		if d.chance(math.Pow(0.5, float64(depth))) {
			return path
		}
	}
}

// pen signs whatever the liar likes, without knowing what a signature covers. It writes a blank,
// which becomes the signature of the first message that anybody checks it against, under a key
// of the liar's. That is no more than the holder of the key could do, and works for any format.
type pen struct {
	keys         []crypto.PublicKey
	certificates []*x509.Certificate
	// signed has the message of each blank, once it has one.
	signed [][]byte
}

const blankPrefix, blankBytes = "the liar signs", 64

func (p *pen) blank() []byte {
	p.signed = append(p.signed, nil)
	b := binary.BigEndian.AppendUint32([]byte(blankPrefix), uint32(len(p.signed)-1))
	return append(b, make([]byte, blankBytes-len(b))...)
}

func (p *pen) alsoValid(key any, message, signature []byte) bool {
	number, isBlank := bytes.CutPrefix(signature, []byte(blankPrefix))
	if !isBlank || len(signature) != blankBytes || int(binary.BigEndian.Uint32(number)) >= len(p.signed) {
		return false
	}
	if !slices.ContainsFunc(p.keys, key.(interface{ Equal(crypto.PublicKey) bool }).Equal) {
		return false
	}
	signed := &p.signed[binary.BigEndian.Uint32(number)]
	if *signed == nil {
		*signed = slices.Clone(message)
	}
	return bytes.Equal(*signed, message)
}

// owns knows the liar's certificates by their keys, which a renewal keeps.
func (p *pen) owns(certificate []byte) bool {
	return slices.ContainsFunc(p.certificates, func(own *x509.Certificate) bool {
		return bytes.Contains(certificate, own.RawSubjectPublicKeyInfo)
	})
}

// sign renews the liar's signatures in a message, and now and then puts its own in place of another's.
// A bare signature, such as an ack or a holder's pledge, is known only by its length.
func (p *pen) sign(d dice, v reflect.Value, everyBare bool) {
	takesOver, bare := d.chance(0.15), d.chance(0.3) || everyBare
	walk(d, v, "", func(_ string, part reflect.Value) bool {
		switch s, isSignature := part.Addr().Interface().(*identity.Signature); {
		case isSignature && p.owns(s.Certificate):
			s.Value = p.blank()
		case isSignature && takesOver:
			s.Certificate, s.Value = p.certificates[0].Raw, p.blank()
		case bare && part.Type() == reflect.TypeFor[[]byte]() && part.Len() == blankBytes:
			part.SetBytes(p.blank())
		default:
			return false
		}
		return true
	})
}
