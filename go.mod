module github.com/ferrowood/holdfast

go 1.26.8
