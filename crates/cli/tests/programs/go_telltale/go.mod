module telltale

go 1.18
