module github.com/sealedsum/sealedsum

go 1.26.8
