FROM scratch
COPY made /made
COPY stamp /stamp
