// See job.c.
package main

import (
	"fmt"
	"os"
	"sort"
	"strconv"
	"time"
)

var kept uint64 = 1

func argument(nth int) int {
	number, _ := strconv.Atoi(os.Args[nth])
	return number
}

func main() {
	rounds, took, naps := argument(1), make([]int, argument(2)), argument(3)
	for repeat := range took {
		for nap := 0; nap < naps; nap++ {
			time.Sleep(time.Millisecond)
		}
		began, value := time.Now(), kept
		for round := 0; round < rounds; round++ {
			value = value*6364136223846793005 + value>>29
		}
		kept = value
		if naps > 1 {
			fmt.Println()
		}
		took[repeat] = int(time.Since(began))
	}
	sort.Ints(took)
	fmt.Println(took[len(took)/2])
}
