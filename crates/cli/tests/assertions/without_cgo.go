// Finds its file as the Go SDK does when it is built without cgo, and reports a false `always`.
package main

import "os"

func main() {
	line := `{"antithesis_assert":{"assert_type":"always","message":"no loss","hit":true,"must_hit":true,"condition":false}}`
	_ = os.WriteFile(os.Getenv("ANTITHESIS_SDK_LOCAL_OUTPUT"), []byte(line), 0o644)
}
