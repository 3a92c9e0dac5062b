module github.com/sealedsum/sealedsum

go 1.26.8

require (
	github.com/pelletier/go-toml/v2 v2.4.3 // indirect
	golang.org/x/sync v0.25.0 // indirect
)
