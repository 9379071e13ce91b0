package guest

import (
	"encoding"
	"encoding/json"
	"fmt"
	"reflect"
	"strings"
	"unicode/utf8"
)

// keyText makes one text of a string and its bytes. A byte that is not UTF-8 is spelled as Python's library spells it.
func keyText(key any) any {
	value := reflect.ValueOf(key)
	var raw string
	switch {
	case !value.IsValid() || spellsItself(value):
		return key
	case value.Kind() == reflect.String:
		raw = value.String()
	case value.Kind() == reflect.Slice && value.Type().Elem().Kind() == reflect.Uint8:
		raw = string(value.Bytes())
	default:
		return key
	}
	var text strings.Builder
	for raw != "" {
		char, size := utf8.DecodeRuneInString(raw)
		if char == utf8.RuneError && size == 1 {
			fmt.Fprintf(&text, `\x%02x`, raw[0])
		} else {
			text.WriteRune(char)
		}
		raw = raw[size:]
	}
	return text.String()
}

// withKeyTexts spells the keys of a "read-all" as those of other operations are.
func withKeyTexts(found any) any {
	value := reflect.ValueOf(found)
	if value.Kind() != reflect.Map || value.Type().Key().Kind() != reflect.String || spellsItself(value) {
		return found
	}
	spelled := make(map[string]any, value.Len())
	for entries := value.MapRange(); entries.Next(); {
		spelled[keyText(entries.Key().String()).(string)] = entries.Value().Interface()
	}
	return spelled
}

func spellsItself(value reflect.Value) bool {
	kind := value.Type()
	if value.CanAddr() {
		kind = reflect.PointerTo(kind)
	}
	return kind.Implements(reflect.TypeOf((*json.Marshaler)(nil)).Elem()) ||
		kind.Implements(reflect.TypeOf((*encoding.TextMarshaler)(nil)).Elem())
}

// survives says why a value that json.Marshal has accepted would be recorded as equal to another.
func survives(value reflect.Value) error {
	if !value.IsValid() || spellsItself(value) {
		return nil
	}
	var parts []reflect.Value
	switch value.Kind() {
	case reflect.String:
		if !utf8.ValidString(value.String()) {
			return fmt.Errorf("the string %.80q is not UTF-8; give it as []byte", value.String())
		}
	case reflect.Pointer, reflect.Interface:
		parts = append(parts, value.Elem())
	case reflect.Slice, reflect.Array:
		for nth := 0; nth < value.Len() && value.Type().Elem().Kind() != reflect.Uint8; nth++ {
			parts = append(parts, value.Index(nth))
		}
	case reflect.Map:
		for entries := value.MapRange(); entries.Next(); {
			parts = append(parts, entries.Key(), entries.Value())
		}
	case reflect.Struct:
		for nth := 0; nth < value.NumField(); nth++ {
			field, part := value.Type().Field(nth), value.Field(nth)
			switch {
			case field.Tag.Get("json") == "-" || part.IsZero():
			case field.IsExported() || field.Anonymous && reflect.Indirect(part).Kind() == reflect.Struct:
				parts = append(parts, part)
			default:
				return fmt.Errorf("JSON would leave out the field %s of %s; export it", field.Name, value.Type())
			}
		}
	}
	for _, part := range parts {
		if err := survives(part); err != nil {
			return err
		}
	}
	return nil
}
