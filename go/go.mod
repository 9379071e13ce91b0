module lockstep/guest

go 1.22
