package client_test

import (
	"context"
	"fmt"
	"log"
	"os"
	"strings"
	"time"

	"github.com/ferrowood/holdfast/client"
)

// HOLDFAST_CONFIG names a client's config, such as the one that `holdfast dev` writes.
func Example() {
	c, err := client.Open(os.Getenv("HOLDFAST_CONFIG"))
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()

	block := strings.NewReader("block 1042\n")
	cid, err := c.Put(ctx, block, block.Size())
	if err != nil {
		log.Fatal(err)
	}
	// The file is acknowledged: from here on, its content ID is all there is to keep.
	if err := c.Get(ctx, cid, os.Stdout); err != nil {
		log.Fatal(err)
	}
	// Output: block 1042
}

func ExampleClient_Find() {
	c, err := client.Open(os.Getenv("HOLDFAST_CONFIG"))
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()
	ctx := context.Background()
	cid, _, err := c.PutStream(ctx, strings.NewReader("header|body|footer"))
	if err != nil {
		log.Fatal(err)
	}

	file, err := c.Find(ctx, cid)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Printf("%d bytes, ending in ", file.Size())
	if err := file.CopyRange(ctx, os.Stdout, file.Size()-6, file.Size()); err != nil {
		log.Fatal(err)
	}
	// Output: 18 bytes, ending in footer
}

func ExampleCodeOf() {
	c, err := client.Open(os.Getenv("HOLDFAST_CONFIG"))
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	switch err := c.Get(context.Background(), client.ContentID{1}, os.Stdout); client.CodeOf(err) {
	case client.NotFound:
		fmt.Println("it was never stored")
	case client.Unavailable:
		fmt.Println("it cannot be read now; try again later")
	default:
		fmt.Println(err)
	}
	// Output: it was never stored
}
