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

// Keep a file's root beside its content ID. Without it, Verify must read all of the file.
func ExampleClient_Verify() {
	c, err := client.Open(os.Getenv("HOLDFAST_CONFIG"))
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()
	ctx := context.Background()
	var root client.Root
	cid, _, err := c.PutStream(ctx, strings.NewReader("block 1043\n"), client.WithRoot(&root))
	if err != nil {
		log.Fatal(err)
	}

	for verdict := range c.Verify(ctx, []client.Stored{{CID: cid, Root: root}}, client.ProofsAndSample) {
		if verdict.Err != nil {
			log.Fatal(verdict.Err)
		}
		fmt.Printf("%d of %d slots proved\n", verdict.Proved, verdict.N)
	}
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

func ExampleName() {
	c, err := client.Open(os.Getenv("HOLDFAST_CONFIG"))
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()
	ctx := context.Background()
	name, err := c.OpenName("history") // Readers with other keys open it by name.String().
	if err != nil {
		log.Fatal(err)
	}

	content, err := c.Upload(ctx, strings.NewReader("block 1042\n"))
	if err != nil {
		log.Fatal(err)
	}
	// Small content is only in memory until Apply has returned.
	if _, err := name.Apply(ctx, client.Change{Object: client.Object{Key: "blocks/1042", Content: content}}); err != nil {
		log.Fatal(err)
	}

	latest, err := name.Snapshot(ctx)
	if err != nil {
		log.Fatal(err)
	}
	block, err := latest.Stat(ctx, "blocks/1042")
	if err != nil {
		log.Fatal(err)
	}
	if err := c.CopyContent(ctx, block.Content, os.Stdout, 0, block.Content.Size()); err != nil {
		log.Fatal(err)
	}
}
