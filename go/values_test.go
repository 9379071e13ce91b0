package guest

import (
	"math/big"
	"reflect"
	"testing"
	"time"
)

func TestOnlyValuesThatJSONKeepsApartAreRecorded(t *testing.T) {
	type hidden struct{ count int }
	type Shown struct {
		Text  string
		cache int
		Lock  hidden `json:"-"`
	}
	type embedding struct{ Shown }
	kept := []any{nil, 7, "é", []byte{200}, big.NewInt(5), time.Now(), &Shown{Text: "a", Lock: hidden{1}}, embedding{Shown{Text: "a"}}}
	for _, value := range kept {
		if err := survives(reflect.ValueOf(Operation{Value: value})); err != nil {
			t.Error(value, err)
		}
	}
	altered := []any{"\xc8", hidden{1}, *big.NewInt(5), []any{[]any{"w", "x", "\xc8"}}, map[string]int{"\xc8": 1}, embedding{Shown{cache: 1}}}
	for _, value := range altered {
		if survives(reflect.ValueOf(Operation{Value: value})) == nil {
			t.Errorf("%#v was accepted", value)
		}
	}
}

func TestAKeyIsOneTextAsStringAndAsBytes(t *testing.T) {
	for _, key := range []any{"é\xc8", []byte("é\xc8")} {
		if text := keyText(key); text != `é\xc8` {
			t.Error(text)
		}
	}
	if found := withKeyTexts(map[string]int{"\xc8": 1}); !reflect.DeepEqual(found, map[string]any{`\xc8`: 1}) {
		t.Error(found)
	}
}
